{{- if ne (len (uniq .Values.zones)) 3 | or (ne (len .Values.zones) 3) }}
{{- fail "set zones to three different zones, as in --set zones={eu-1a,eu-1b,eu-1c}" }}
{{- end }}
{{- $httpPorts := dict "catalog" 7420 "coordinator" 7400 "worker" 7410 }}
{{- $files := dict
  "catalog" (list "authority.pem" "node.pem" "node.key")
  "coordinator" (list "authority.pem" "worker-authority.pem" "node.pem" "node.key" "users.toml")
  "worker" (list "authority.pem" "worker-authority.pem" "worker.pem" "worker.key") }}
{{- range $role := list "catalog" "coordinator" "worker" }}
{{- range $zone, $zoneName := $.Values.zones }}
{{- $values := get $.Values $role }}
{{- $extra := ternary (dict) $.Values (eq $role "catalog") }}
{{- $this := dict "root" $ "role" $role "zone" $zone }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ include "berth.set" $this }}
  labels: {{- include "berth.selector" $this | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}-{{ $role }}
  replicas: {{ if eq $role "catalog" }}1{{ else }}{{ int $values.perZone }}{{ end }}
  # Nodes wait for each other before they are ready.
  podManagementPolicy: Parallel
  # An upgrade has an order across roles and zones, which `berth upgrade` knows.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels:
      {{- include "berth.selector" $this | nindent 6 }}
      berth/zone: {{ $zoneName | quote }}
  template:
    metadata:
      labels:
        {{- include "berth.selector" $this | nindent 8 }}
        berth/zone: {{ $zoneName | quote }}
      annotations: {{ toJson $values.podAnnotations }}
    spec:
      nodeSelector: {{ dict $.Values.zoneLabel (toString $zoneName) | toJson }}
      tolerations: {{ toJson $values.tolerations }}
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      terminationGracePeriodSeconds: {{ int $.Values.terminationGracePeriodSeconds }}
      serviceAccountName: {{ $extra.serviceAccountName | default "default" | quote }}
      automountServiceAccountToken: false
      # A Service named berth would set BERTH_PORT.
      enableServiceLinks: false
      # Process 1 must reap orphans, and ignores a SIGTERM that it has no handler for.
      shareProcessNamespace: true
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: berth
          image: {{ required "set image to the one that scripts/package built" $.Values.image | quote }}
          args: [{{ $role }}]
          # Variables and not flags, so that `kubectl exec` of `--vouch` has them too.
          env:
            - name: BERTH_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            {{- if ne $role "catalog" }}
            - name: BERTH_ADVERTISE
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            {{- end }}
            {{- range $name, $value := mergeOverwrite (include "berth.wiring" $this | fromYaml) $values.settings }}
            - name: BERTH_{{ $name | upper | replace "-" "_" }}
              value: {{ include "berth.value" $value | replace "$" "$$" | quote }}
            {{- end }}
            {{- range $extra.env }}
            - {{ toJson . }}
            {{- end }}
          envFrom: {{ $extra.envFrom | default (list) | toJson }}
          {{- if eq $role "coordinator" }}
          # SIGTERM closes the port at once, and the Service takes a moment to stop sending clients here.
          lifecycle: {preStop: {sleep: {seconds: 5}}}
          {{- end }}
          ports:
            - {name: http, containerPort: {{ get $httpPorts $role }}}
            {{- if eq $role "coordinator" }}
            - {name: postgres, containerPort: 5433}
            {{- end }}
          # No liveness probe: a node that is not healthy is catching up or waiting, and a kill would start that anew.
          readinessProbe:
            httpGet: {path: /healthz, port: http}
            periodSeconds: 1
            timeoutSeconds: 3
            failureThreshold: 2
          resources: {{ toJson $values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/berth}
            - {name: tmp, mountPath: /tmp}
            - {name: credentials, mountPath: /etc/berth/credentials, readOnly: true}
            {{- range $extra.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        {{- range $extra.volumes }}
        - {{ toJson . }}
        {{- end }}
        - {name: tmp, emptyDir: {}}
        - name: credentials
          secret:
            secretName: {{ $.Values.credentials | quote }}
            defaultMode: 288 # 0440
            items:
              {{- range get $files $role }}
              - {key: {{ . }}, path: {{ . }}}
              {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $values.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ quote $values.disk }}}}
{{- end }}
{{- end }}
