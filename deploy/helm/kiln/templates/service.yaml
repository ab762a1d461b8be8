# The DNS name through which hosts find each other, and at which dispatchers and Prometheus read the lists.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-hosts
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/instance: {{ .Release.Name }}
    kiln/listening: "true"
  ports:
    - { name: membership, port: 7038 }
    - { name: http, port: 7039 }
