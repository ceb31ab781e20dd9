# Three metadata members and four nodes, with TLS and passwords, in any namespace. The pods need the image of
# Containerfile and the secret snapknn-tls. docs/manual/deployment.md shows how to create both.
apiVersion: v1
kind: Service
metadata:
  name: snapknn-metadata
spec:
  clusterIP: None
  # No member is ready before it has found the others.
  publishNotReadyAddresses: true
  selector: {app: snapknn-metadata}
  ports:
    - {name: client, port: 7379}
    - {name: peer, port: 7380}
    - {name: supervisor, port: 7381}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: snapknn-metadata
spec:
  serviceName: snapknn-metadata
  replicas: 3
  # The default policy would wait for the first pod to be ready before it starts the second.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: snapknn-metadata}
  template:
    metadata:
      labels: {app: snapknn-metadata}
    spec:
      automountServiceAccountToken: false
      # The links would be SNAPKNN_* variables, which is how flags are set.
      enableServiceLinks: false
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: snapknn-metadata}
      securityContext:
        runAsNonRoot: true
        fsGroup: 700
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: metadata
          image: localhost/snapknn
          imagePullPolicy: IfNotPresent
          args:
            - metadata
            - --data-directory=/var/lib/snapknn/metadata
            - "--members=snapknn-metadata-0.snapknn-metadata:7381,\
              snapknn-metadata-1.snapknn-metadata:7381,\
              snapknn-metadata-2.snapknn-metadata:7381"
            - --advertise-host=$(POD_NAME).snapknn-metadata
            - --listen=[::]:7379
            - --peer-listen=[::]:7380
            - --supervisor-listen=[::]:7381
            - --tls-directory=/etc/snapknn/tls
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          # A rolling update thus waits until a member votes again. An HTTP probe has no client certificate.
          readinessProbe:
            exec:
              command:
                - sh
                - -c
                - >-
                  cd /etc/snapknn/tls && curl --silent --cacert ca.pem --cert node.pem --key node-key.pem
                  https://127.0.0.1:7381/state | grep --quiet '"phase":"SERVING"'
            periodSeconds: 5
            timeoutSeconds: 3
          resources:
            requests: {cpu: "1", memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/snapknn}
            - {name: tls, mountPath: /etc/snapknn/tls, readOnly: true}
      volumes:
        - {name: tls, secret: {secretName: snapknn-tls}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: snapknn-metadata
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: snapknn-metadata}
---
apiVersion: v1
kind: Service
metadata:
  name: snapknn-node
spec:
  clusterIP: None
  # No node is ready before it has found the others.
  publishNotReadyAddresses: true
  selector: {app: snapknn-node}
  ports:
    - {name: peer, port: 9001}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: snapknn-node
spec:
  serviceName: snapknn-node
  # More nodes join by themselves. Before you lower this number, run `snapknn drain` for the last pods.
  replicas: 4
  # The default policy would wait for the first pod to be ready, which needs the other pods.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: snapknn-node}
  template:
    metadata:
      labels: {app: snapknn-node}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # A node hands over its work for up to its --stop-timeout, and then needs a few seconds.
      terminationGracePeriodSeconds: 330
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: snapknn-node}
      securityContext:
        runAsNonRoot: true
        fsGroup: 700
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: localhost/snapknn
          imagePullPolicy: IfNotPresent
          args:
            - node
            # These four, --exclusion-limit and --shard-count cannot change once the cluster exists.
            - --dimension=64
            - --k=50
            - --metric=l2
            - --window=0
            - --nodes=4
            - --name=$(POD_NAME)
            - --failure-domain=$(MACHINE_NAME)
            - --data-directory=/var/lib/snapknn/node
            - "--metadata=snapknn-metadata-0.snapknn-metadata:7379,\
              snapknn-metadata-1.snapknn-metadata:7379,\
              snapknn-metadata-2.snapknn-metadata:7379"
            - --advertise-host=$(POD_NAME).snapknn-node.$(NAMESPACE).svc
            - --listen=[::]:7001
            - --http-listen=[::]:8001
            - --peer-listen=[::]:9001
            - --tls-directory=/etc/snapknn/tls
            - --credentials-file=/etc/snapknn/tls/credentials
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: MACHINE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          # A new pod is ready once it holds its shards, so a rolling update or an eviction waits for that. It then
          # stays in the Service while it answers MINSNAPSHOT lookups, also without a metadata quorum. A cluster
          # whose reads are OFF or MOVED still needs the Service, for its writes and its redirections.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: 8001, path: "/readyz?standby=1"}
            periodSeconds: 5
            timeoutSeconds: 3
          livenessProbe:
            httpGet: {scheme: HTTPS, port: 8001, path: /livez}
            timeoutSeconds: 5
            failureThreshold: 6
          # Kubernetes removes a pod from the Service while it stops the pod, so new connections still arrive.
          lifecycle:
            preStop:
              exec: {command: [sleep, "5"]}
          # A node takes its thread count and its memory limit from these.
          resources:
            limits: {cpu: "4", memory: 16Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/snapknn}
            - {name: tls, mountPath: /etc/snapknn/tls, readOnly: true}
      volumes:
        - {name: tls, secret: {secretName: snapknn-tls}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: snapknn-node
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: snapknn-node}
---
# Clients connect to this service, which has only the nodes that are ready.
apiVersion: v1
kind: Service
metadata:
  name: snapknn
spec:
  selector: {app: snapknn-node}
  ports:
    - {name: redis, port: 7001}
    - {name: https, port: 8001}
