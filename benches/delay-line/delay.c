// Delay line on a TUN device: per flow, a lognormal delay redrawn every 20 ms; order is kept.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>
typedef struct P{struct P*next;int n;unsigned char d[];}P;
#define W 4096
static P*head[W],*tail[W]; static struct{long last,redraw,delay;}F[1<<20];
static long ticks(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*4000+t.tv_nsec/250000;}
int main(int c,char**v){double med=atof(v[1]),sig=atof(v[2]);
 int fd=open("/dev/net/tun",O_RDWR|O_NONBLOCK);struct ifreq r={.ifr_flags=IFF_TUN|IFF_NO_PI|IFF_MULTI_QUEUE};strcpy(r.ifr_name,"delay0");
 if(ioctl(fd,TUNSETIFF,&r)){perror("TUNSETIFF");return 1;}
 srand48(getpid());static unsigned char b[65536];long cur=ticks();
 for(;;){long now=ticks();int n,k=0;
  for(;k<256&&(n=read(fd,b,sizeof b))>0;k++){unsigned key;memcpy(&key,b+20,4);typeof(F[0])*f=&F[((key+b[9])*2654435761u)>>12];
   if(now>=f->redraw){f->redraw=now+80;f->delay=fmin(4*med*exp(sig*sqrt(-2*log(1-drand48()))*cos(6.2831853*drand48())),600);}
   long t=now+f->delay;if(t<f->last)t=f->last;if(t<cur)t=cur;f->last=t;
   P*p=malloc(sizeof(P)+n);p->next=0;p->n=n;memcpy(p->d,b,n);if(head[t%W])tail[t%W]->next=p;else head[t%W]=p;tail[t%W]=p;}
  for(;cur<=now;cur++){for(P*p=head[cur%W],*q;p;p=q){q=p->next;if(write(fd,p->d,p->n)<0)perror("write");free(p);}head[cur%W]=0;}
  if(k<256)usleep(700);}}
