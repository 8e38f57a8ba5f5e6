# Read-only followers of the fleet in meshrow.yaml. They need the secret `meshrow-followers`: see docs/operating/containers.md.
apiVersion: v1
kind: Service
metadata:
  name: meshrow-followers
spec:
  selector: {app.kubernetes.io/name: meshrow-follower}
  # A client never sees an older state only while it stays with one node.
  sessionAffinity: ClientIP
  ports:
    - {name: https, port: 7480}
    - {name: postgres, port: 7482}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: meshrow-follower
spec:
  replicas: 2
  selector:
    matchLabels: {app.kubernetes.io/name: meshrow-follower}
  template:
    metadata:
      labels: {app.kubernetes.io/name: meshrow-follower}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7480
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: meshrow
          imagePullPolicy: IfNotPresent
          args: [node]
          env:
            - {name: MESHROW_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            # The service keeps each follower on one ready member, and picks another when that goes.
            - {name: MESHROW_FOLLOW, value: "https://meshrow:7480"}
            - {name: MESHROW_ACCESS_TOKEN_FILE, value: /etc/meshrow/upstream-token}
            - {name: MESHROW_HTTP, value: "0.0.0.0:7480"}
            - {name: MESHROW_PG, value: "0.0.0.0:7482"}
            - {name: MESHROW_TOKENS_FILE, value: /etc/meshrow/tokens}
            - {name: MESHROW_TLS_CERT, value: /etc/meshrow/cert.pem}
            - {name: MESHROW_TLS_KEY, value: /etc/meshrow/key.pem}
            - {name: MESHROW_LOG_FORMAT, value: json}
            - {name: MESHROW_MEMORY_MB, value: "512"}
            - {name: MESHROW_URL, value: "https://localhost:7480"}
            # It has the members' certificate, and the followers' own for `kubectl exec`.
            - {name: SSL_CERT_FILE, value: /etc/meshrow/trusted.pem}
          ports:
            - {name: https, containerPort: 7480}
            - {name: postgres, containerPort: 7482}
          readinessProbe:
            httpGet: {path: /v1/health, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 5
          livenessProbe:
            tcpSocket: {port: https}
            periodSeconds: 30
            timeoutSeconds: 10
            failureThreshold: 10
          lifecycle:
            preStop:
              exec: {command: [sleep, "5"]}
          resources:
            requests: {cpu: "1", memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            readOnlyRootFilesystem: true
          volumeMounts:
            - {name: data, mountPath: /var/lib/meshrow}
            - {name: secrets, mountPath: /etc/meshrow, readOnly: true}
            - {name: scratch, mountPath: /tmp}
      volumes:
        # A follower holds nothing that its upstream lacks, so a new pod copies the rows again.
        - name: data
          emptyDir: {}
        - name: secrets
          secret: {secretName: meshrow-followers, defaultMode: 0440}
        - name: scratch
          emptyDir: {}
