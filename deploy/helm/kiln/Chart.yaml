apiVersion: v2
name: kiln
description: The pools of a Kiln cluster, each as one StatefulSet in each of three zones
type: application
version: 0.1.0
kubeVersion: ">=1.27.0-0"
