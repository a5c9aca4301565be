apiVersion: v2
name: berth
description: A Berth cluster over three zones
type: application
version: 0.3.0
appVersion: 0.3.0
