{{/* Each of these takes a dict with `root`, and with the `role` or the place of the `zone` where it needs them. */}}

{{- define "berth.selector" -}}
app.kubernetes.io/name: berth
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{/* The domain in which each pod of the role has its name. */}}
{{- define "berth.domain" -}}
{{ .root.Release.Name }}-{{ .role }}.{{ .root.Release.Namespace }}.svc.{{ .root.Values.clusterDomain }}
{{- end }}

{{- define "berth.set" -}}
{{ .root.Release.Name }}-{{ .role }}-{{ index (list "a" "b" "c") .zone }}
{{- end }}

{{/* The settings by which the nodes find each other and their files, as YAML. */}}
{{- define "berth.wiring" -}}
{{- $members := list }}
{{- $etcd := list }}
{{- range $zone := until 3 }}
{{- $member := dict "root" $.root "role" "catalog" "zone" $zone }}
{{- $name := printf "%s-0" (include "berth.set" $member) }}
{{- $host := printf "%s.%s" $name (include "berth.domain" $member) }}
{{- $members = append $members (printf "%s=%s" $name $host) }}
{{- $etcd = append $etcd (printf "%s:2379" $host) }}
{{- end }}
listen: 0.0.0.0
credentials: /etc/berth/credentials
data-dir: /var/lib/berth/{{ .role }}
{{- if eq .role "catalog" }}
members: {{ toJson $members }}
{{- else if eq .role "coordinator" }}
etcd: {{ toJson $etcd }}
{{- else }}
coordinators: {{ include "berth.domain" (dict "root" .root "role" "coordinator") }}
zone: {{ index .root.Values.zones .zone | quote }}
{{- end }}
{{- end }}

{{/* A setting's value as a variable has it. Helm reads every number as a float, and would print a million as 1e+06. */}}
{{- define "berth.value" -}}
{{- if kindIs "slice" . }}{{ join "," . }}{{ else if kindIs "float64" . }}{{ toJson . }}{{ else }}{{ . }}{{ end }}
{{- end }}
