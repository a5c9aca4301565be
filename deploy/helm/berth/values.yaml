# The image that `scripts/package` builds, as you pushed it: registry.example.com/berth:0.3.1
image: ""
imagePullSecrets: []

# Three values of the nodes' label `zoneLabel`. Never reorder them: a pod's name and disk go by the place in this list.
zones: []
zoneLabel: topology.kubernetes.io/zone

# The Secret with the files of `berth credentials`. Each pod gets only those of its role.
credentials: berth-credentials
clusterDomain: cluster.local

service:
  type: ClusterIP
  annotations: {}

# In each role, `settings` are the flags that `berth ROLE --help` lists. Threads and memory follow the pod's limits.
catalog:
  disk: 32Gi
  storageClass: null
  resources:
    requests: {cpu: "1", memory: 4Gi}
  settings: {}
  podAnnotations: {}
  tolerations: []

coordinator:
  perZone: 1
  disk: 32Gi
  storageClass: null
  resources:
    limits: {cpu: "4", memory: 16Gi}
  settings:
    # Longer than a pod takes to move to another machine.
    replace-after: 15m
  podAnnotations: {}
  tolerations: []

worker:
  perZone: 1
  disk: 100Gi
  storageClass: null
  resources:
    limits: {cpu: "4", memory: 16Gi}
  settings: {}
  podAnnotations: {}
  tolerations: []

# For coordinators and workers, as Kubernetes writes them: keys for S3, a file with LDAP's password, and the like.
env: []
envFrom: []
volumes: []
volumeMounts: []
serviceAccountName: default

# Longer than any `drain-timeout` in the settings, and 5 s.
terminationGracePeriodSeconds: 75
