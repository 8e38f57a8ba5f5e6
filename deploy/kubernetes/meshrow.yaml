# A fleet of three. It needs the secret `meshrow`, and found.yaml first: see docs/operating/containers.md.
apiVersion: v1
kind: Service
metadata:
  name: meshrow
spec:
  selector: {app.kubernetes.io/name: meshrow}
  # A client sees its own writes, and never an older state, only while it stays with one node.
  sessionAffinity: ClientIP
  ports:
    - {name: https, port: 7480}
    - {name: postgres, port: 7482}
---
# Gives each pod a name that outlasts its address.
apiVersion: v1
kind: Service
metadata:
  name: meshrow-peers
spec:
  clusterIP: None
  # A starting node is ready only once its peers have reached it.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: meshrow}
  ports:
    - {name: peer, port: 7481}
    - {name: peer-udp, port: 7481, protocol: UDP}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: meshrow
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: meshrow}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: meshrow
spec:
  serviceName: meshrow-peers
  replicas: 3
  # After all pods have stopped, none is ready until most have started.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app.kubernetes.io/name: meshrow}
  template:
    metadata:
      labels: {app.kubernetes.io/name: meshrow}
    spec:
      # A stopping node waits up to 50 s for its peers to hold its writes.
      terminationGracePeriodSeconds: 70
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7480
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        # A strict write's copies must not share a machine.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: meshrow}
      containers:
        - name: node
          image: meshrow
          imagePullPolicy: IfNotPresent
          args: [node]
          env:
            - {name: MESHROW_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: MESHROW_ADVERTISE, value: "$(MESHROW_NAME).meshrow-peers:7481"}
            - {name: MESHROW_SEEDS, value: "meshrow-peers:7481"}
            - {name: MESHROW_PEER, value: "0.0.0.0:7481"}
            - {name: MESHROW_HTTP, value: "0.0.0.0:7480"}
            - {name: MESHROW_PG, value: "0.0.0.0:7482"}
            - {name: MESHROW_SECRET_FILE, value: /etc/meshrow/secret}
            - {name: MESHROW_TOKENS_FILE, value: /etc/meshrow/tokens}
            - {name: MESHROW_TLS_CERT, value: /etc/meshrow/cert.pem}
            - {name: MESHROW_TLS_KEY, value: /etc/meshrow/key.pem}
            - {name: MESHROW_LOG_FORMAT, value: json}
            - {name: MESHROW_MEMORY_MB, value: "1024"}
            # For `kubectl exec`.
            - {name: MESHROW_URL, value: "https://localhost:7480"}
            - {name: SSL_CERT_FILE, value: /etc/meshrow/cert.pem}
          ports:
            - {name: https, containerPort: 7480}
            - {name: peer, containerPort: 7481}
            - {name: peer-udp, containerPort: 7481, protocol: UDP}
            - {name: postgres, containerPort: 7482}
          readinessProbe:
            httpGet: {path: /v1/health, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 5
          # Not health: a node may rightly wait or catch up for a long time, and a restart would not help.
          livenessProbe:
            tcpSocket: {port: https}
            periodSeconds: 30
            timeoutSeconds: 10
            failureThreshold: 10
          lifecycle:
            # The service goes on sending clients for a moment after a pod is told to stop.
            preStop:
              exec: {command: [sleep, "5"]}
          resources:
            # Beside its budget, a node wants room for the pages of its data.
            requests: {cpu: "2", memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            readOnlyRootFilesystem: true
          volumeMounts:
            - {name: data, mountPath: /var/lib/meshrow}
            - {name: secrets, mountPath: /etc/meshrow, readOnly: true}
            - {name: scratch, mountPath: /tmp}
      volumes:
        - name: secrets
          secret: {secretName: meshrow, defaultMode: 0440}
        - name: scratch
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
