apiVersion: v2
name: berth
description: A Berth cluster over three zones
type: application
kubeVersion: ">=1.30.0-0"
version: 0.3.1
appVersion: 0.3.1
