//! A stream's non-blocking socket, with or without TLS.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsRawFd, RawFd};

use rustls::ServerConnection;

/// Reports `WouldBlock` after a short read without a system call, which halves the reads.
struct EdgeTriggeredStream {
    stream: TcpStream,
    is_readable: bool,
    must_exhaust: bool,
}

impl Read for EdgeTriggeredStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if !self.is_readable {
            return Err(ErrorKind::WouldBlock.into());
        }
        let byte_count = self.stream.read(buffer)?;
        self.is_readable = self.must_exhaust || byte_count == buffer.len();
        Ok(byte_count)
    }
}

impl Write for EdgeTriggeredStream {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        match self.stream.write(buffer) {
            // A read reports the failure, after the audio that arrived before it.
            Err(error) if error.kind() != ErrorKind::WouldBlock => Ok(buffer.len()),
            result => result,
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub struct Socket {
    tcp: EdgeTriggeredStream,
    tls: Option<Box<ServerConnection>>,
}

impl Socket {
    pub fn new(stream: TcpStream, tls: Option<ServerConnection>) -> Self {
        Self {
            tcp: EdgeTriggeredStream {
                stream,
                is_readable: true,
                must_exhaust: true,
            },
            tls: tls.map(Box::new),
        }
    }

    pub fn clone_descriptor(&self) -> io::Result<TcpStream> {
        self.tcp.stream.try_clone()
    }

    /// Records a readiness event. With `must_exhaust`, reads continue until the kernel has no
    /// more, which finds an end of stream that arrived together with data.
    pub fn set_readable(&mut self, must_exhaust: bool) {
        self.tcp.is_readable = true;
        self.tcp.must_exhaust = must_exhaust;
    }
}

impl AsRawFd for Socket {
    fn as_raw_fd(&self) -> RawFd {
        self.tcp.stream.as_raw_fd()
    }
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match &mut self.tls {
            Some(tls) => rustls::Stream::new(&mut **tls, &mut self.tcp).read(buffer),
            None => self.tcp.read(buffer),
        }
    }
}

impl Write for Socket {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        match &mut self.tls {
            Some(tls) => rustls::Stream::new(&mut **tls, &mut self.tcp).write(buffer),
            None => self.tcp.write(buffer),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        match &mut self.tls {
            Some(tls) => rustls::Stream::new(&mut **tls, &mut self.tcp).flush(),
            None => Ok(()),
        }
    }
}
