name: harbour
profile: harbour
flags:
  send_anonymous_usage_stats: false
models:
  +persist_docs: {relation: true, columns: true}
