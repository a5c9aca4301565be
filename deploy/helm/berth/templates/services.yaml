apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- include "berth.selector" (dict "root" . "role" "coordinator") | nindent 4 }}
  ports:
    - {name: postgres, port: 5433, targetPort: postgres}
    - {name: http, port: 7400, targetPort: http}
{{- range $role := list "catalog" "coordinator" "worker" }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  clusterIP: None
  # Nodes must find each other to become ready.
  publishNotReadyAddresses: true
  selector: {{- include "berth.selector" (dict "root" $ "role" $role) | nindent 4 }}
{{- end }}
