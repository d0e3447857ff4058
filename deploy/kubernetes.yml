# One member's validator and its pair of adapters. docs/operations/deploying.md says which secrets they need.
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: validator }
spec:
  # Never more: a second pod would be a second validator with the same key.
  replicas: 1
  serviceName: validator
  # A validator is unready during a stall, which must not keep an update from it.
  podManagementPolicy: Parallel
  selector: { matchLabels: { app: switchyard-validator } }
  template:
    metadata: { labels: { app: switchyard-validator } }
    spec:
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true, runAsUser: 7400, runAsGroup: 7400, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch }
      containers:
        - name: validator
          image: switchyard
          args: [node, --config, /var/lib/switchyard/validator/config.toml]
          securityContext: { readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: { drop: [ALL] } }
          ports: [{ name: http, containerPort: 7402 }]
          startupProbe: { httpGet: { path: /livez, port: http }, periodSeconds: 2, failureThreshold: 300 }
          livenessProbe: { httpGet: { path: /livez, port: http } }
          readinessProbe: { httpGet: { path: /readyz, port: http }, periodSeconds: 2 }
          volumeMounts:
            - { name: data, mountPath: /var/lib/switchyard }
            - { name: key, mountPath: /etc/switchyard/key, readOnly: true }
      volumes:
        - { name: key, secret: { secretName: validator-key, defaultMode: 288 } } # 0440
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: { accessModes: [ReadWriteOncePod], resources: { requests: { storage: 500Gi } } }
---
apiVersion: v1
kind: Service
metadata: { name: validator }
spec:
  type: LoadBalancer
  # A validator gets ready only once its peers reach it.
  publishNotReadyAddresses: true
  selector: { app: switchyard-validator }
  ports:
    - { name: peer, port: 7400, protocol: TCP }
    - { name: peer-udp, port: 7400, protocol: UDP }
    - { name: api, port: 7401, protocol: TCP }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: adapter }
spec:
  replicas: 2
  serviceName: adapter
  # A standby is never ready, so nothing may wait for that.
  podManagementPolicy: Parallel
  updateStrategy: { type: OnDelete }
  selector: { matchLabels: { app: switchyard-adapter } }
  template:
    metadata: { labels: { app: switchyard-adapter } }
    spec:
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true, runAsUser: 7400, runAsGroup: 7400, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch }
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: { matchLabels: { app: switchyard-adapter } }
      containers:
        - name: adapter
          image: switchyard
          args:
            - adapter
            - --member=0
            - --standby
            - --dir=/var/lib/switchyard
            - --net=/etc/switchyard/net
            - --listen=[::]:8080
            - --listen-http=[::]:8082
          securityContext: { readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: { drop: [ALL] } }
          ports: [{ name: http, containerPort: 8082 }]
          # A start reads the whole database.
          startupProbe: { httpGet: { path: /livez, port: http }, periodSeconds: 2, failureThreshold: 1800 }
          livenessProbe: { httpGet: { path: /livez, port: http }, timeoutSeconds: 5 }
          readinessProbe: { httpGet: { path: /readyz, port: http }, periodSeconds: 1, timeoutSeconds: 7 }
          volumeMounts:
            - { name: data, mountPath: /var/lib/switchyard }
            - { name: settings, mountPath: /var/lib/switchyard/adapter.toml, subPath: adapter.toml, readOnly: true }
            - { name: settings, mountPath: /var/lib/switchyard/directory.toml, subPath: directory.toml, readOnly: true }
            - { name: secrets, mountPath: /etc/switchyard/secrets, readOnly: true }
            - { name: net, mountPath: /etc/switchyard/net, readOnly: true }
      volumes:
        - { name: settings, configMap: { name: adapter-settings } }
        - { name: secrets, secret: { secretName: adapter-secrets, defaultMode: 288 } }
        - { name: net, secret: { secretName: adapter-net, defaultMode: 288 } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: { accessModes: [ReadWriteOncePod], resources: { requests: { storage: 500Gi } } }
---
apiVersion: v1
kind: Service
metadata: { name: adapter }
spec:
  type: LoadBalancer
  # Only the adapter that pays is ready, so this leads to it.
  selector: { app: switchyard-adapter }
  ports: [{ name: https, port: 443, targetPort: 8080 }]
