{{- range $poolName, $pool := .Values.pools }}
{{- range $zone, $zoneLabel := $.Values.zones }}
{{- $name := printf "%s-%s-%d" $.Release.Name $poolName $zone }}
{{- $isScaled := gt (int $pool.maxHostsPerZone) (int $pool.minHostsPerZone) }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
spec:
  serviceName: {{ $.Release.Name }}-hosts
  {{- if not $isScaled }}
  replicas: {{ $pool.minHostsPerZone }}
  {{- end }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: { kiln/set: {{ $name }} }
  template:
    metadata:
      labels:
        app.kubernetes.io/name: kiln
        app.kubernetes.io/instance: {{ $.Release.Name }}
        kiln/set: {{ $name }}
        kiln/listening: {{ $pool.hasListeners | quote }}
    spec:
      serviceAccountName: {{ $.Values.serviceAccountName }}
      # Its variables would be named like Kiln's options.
      enableServiceLinks: false
      nodeSelector: { topology.kubernetes.io/zone: {{ $zoneLabel | quote }} }
      {{- if $pool.hostNetwork }}
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      {{- end }}
      terminationGracePeriodSeconds: {{ add $pool.leaveTimeoutSeconds 120 }}
      securityContext: { runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch }
      containers:
        - name: kiln
          image: {{ $.Values.image | quote }}
          env:
            - { name: KILN_POOL, value: {{ $poolName | quote }} }
            - { name: KILN_ZONE, value: {{ $zone | quote }} }
            - { name: KILN_HOST, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: KILN_ADDRESS, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: KILN_ALLOW_CHANGED_SETTINGS, value: {{ $.Values.allowChangedSettings | quote }} }
          {{- if $pool.hasListeners }}
          ports:
            - { name: http, containerPort: 7039 }
          readinessProbe:
            httpGet: { path: /readyz, port: http }
            periodSeconds: 2
          {{- end }}
          resources: {{ $pool.resources | default dict | toJson }}
          securityContext: { allowPrivilegeEscalation: false, capabilities: { drop: [ALL] } }
          volumeMounts:
            - { name: data, mountPath: /var/lib/kiln }
            - { name: config, mountPath: /etc/kiln, readOnly: true }
            - { name: tls, mountPath: /etc/kiln-tls, readOnly: true }
      volumes:
        - { name: config, secret: { secretName: {{ $.Values.configSecret | quote }} } }
        - { name: tls, secret: { secretName: {{ $.Values.tlsSecret | quote }} } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: {{ $pool.storage | quote }} } }
{{- if $isScaled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $name }}
spec:
  scaleTargetRef: { apiVersion: apps/v1, kind: StatefulSet, name: {{ $name }} }
  minReplicas: {{ $pool.minHostsPerZone }}
  maxReplicas: {{ $pool.maxHostsPerZone }}
  metrics:
    # The metric counts all three zones. Every host exports it, so the adapter must take the maximum.
    - type: External
      external:
        metric: { name: kiln_pool_hosts_needed, selector: { matchLabels: { pool: {{ $poolName | quote }} } } }
        target: { type: AverageValue, averageValue: "3" }
{{- end }}
{{- end }}
{{- end }}
