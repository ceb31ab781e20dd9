"""A minimal HTTP client that exposes status codes and headers."""

import http.client
import json
from dataclasses import dataclass


@dataclass(frozen=True)
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def parse_json(self):
        return json.loads(self.body.decode())

    def get_error(self):
        """Returns the status, the error's code and its message as one string."""
        error = self.parse_json()["error"]
        return f"{self.status} {error['code']} {error['message']}"


class HttpClient:
    """Keeps one connection alive. A body that is not bytes or an iterator is sent as JSON."""

    def __init__(self, endpoint, tls_context=None, headers=None):
        self.headers = {"Content-Type": "application/json", **(headers or {})}
        if tls_context is None:
            self.connection = http.client.HTTPConnection(endpoint, timeout=120)
        else:
            self.connection = http.client.HTTPSConnection(endpoint, timeout=120, context=tls_context)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.connection.close()

    def send_request(self, method, path, body=None, headers=None):
        payload = json.dumps(body).encode() if isinstance(body, dict | list) else body
        self.connection.request(method, path, payload, {**self.headers, **(headers or {})})
        response = self.connection.getresponse()
        return Response(response.status, response.headers, response.read())

    def get_json(self, path):
        response = self.send_request("GET", path)
        assert response.status == 200, response.body
        return response.parse_json()

    def get_metrics(self):
        """Returns the value of each series by its name and labels."""
        lines = self.send_request("GET", "/metrics").body.decode().splitlines()
        return {line.split()[0]: float(line.split()[1]) for line in lines if not line.startswith("#")}

    def post_json(self, path, **body):
        response = self.send_request("POST", path, body)
        assert response.status == 200, response.body
        return response.parse_json()


def connect_http(cluster, node_index=0, **options):
    return HttpClient(cluster.list_processes("node")[node_index].http_endpoint, **options)
