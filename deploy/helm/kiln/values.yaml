# To install the chart:
#
#   kubectl create secret generic kiln-config --from-file cluster.toml
#   kubectl create secret generic kiln-tls --from-file tls/ca.pem --from-file tls/node.pem --from-file tls/node.key
#   helm install kiln deploy/helm/kiln --set image=IMAGE --set 'zones={eu-west-2a,eu-west-2b,eu-west-2c}'

# The image that deploy/Containerfile builds. Required.
image: ""
# The values of `topology.kubernetes.io/zone` for Kiln's zones 0, 1 and 2. Required.
zones: []
# A Secret with the key `cluster.toml`. The file must have `data_directory = "/var/lib/kiln"`,
# `tls_directory = "/etc/kiln-tls"` and `discovery = "RELEASE-hosts"`.
configSecret: kiln-config
# A Secret with `ca.pem`, `node.pem` and `node.key`.
tlsSecret: kiln-tls
# Lets new pods join with a changed cluster file, for the time of a rolling update.
allowChangedSettings: false
# Grants access to the archive's bucket.
serviceAccountName: default
# One entry for each `[pool.NAME]` of the cluster file.
pools:
  main:
    # A host hands its log groups to another in its zone, so an update needs at least two.
    minHostsPerZone: 2
    # Above the minimum, a HorizontalPodAutoscaler follows the external metric `kiln_pool_hosts_needed`.
    maxHostsPerZone: 2
    # Carriers must reach a gateway's SIP and RTP ports directly.
    hostNetwork: true
    # False for a pool of only workers, which serves no HTTP.
    hasListeners: true
    # The pool's `leave_timeout_s`.
    leaveTimeoutSeconds: 3600
    storage: 100Gi
    resources:
      requests: { cpu: "14", memory: 16Gi }
