{{- range $role := list "catalog" "coordinator" "worker" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "berth.selector" (dict "root" $ "role" $role) | nindent 6 }}
{{- end }}
