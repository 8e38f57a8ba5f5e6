# Founds the fleet on the first pod's volume. Run it once, before meshrow.yaml: see docs/operating/containers.md.
#
# The pods themselves only ever join, so one that loses its volume cannot start a second fleet.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-meshrow-0
  labels: {app.kubernetes.io/name: meshrow}
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 20Gi}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: meshrow-found
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7480
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: init
          image: meshrow
          imagePullPolicy: IfNotPresent
          args: [init]
          env:
            - {name: MESHROW_NAME, value: meshrow-0}
            - {name: MESHROW_ADVERTISE, value: "meshrow-0.meshrow-peers:7481"}
            - {name: MESHROW_SECRET_FILE, value: /etc/meshrow/secret}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/meshrow}
            - {name: secrets, mountPath: /etc/meshrow, readOnly: true}
      volumes:
        - name: data
          persistentVolumeClaim: {claimName: data-meshrow-0}
        - name: secrets
          secret: {secretName: meshrow, defaultMode: 0440}
