"""Clients of the command and the HTTP API that record each request and response, with monotonic times."""

import itertools
import json
import ssl
import subprocess
import sys
import time
import uuid

import httpx
import yaml

REQUEST_TIMEOUT_S = 2.0
RETRY_TIMEOUT_S = 120.0
COMMAND_TIMEOUT_S = 300.0


class ScenarioError(Exception):
    """The cluster did not let the scenario continue."""


class Recorder:
    def __init__(self, cluster_directory):
        self.cluster_directory = cluster_directory
        self.commands = []
        self.calls = []

    def run_command(self, *arguments, allowed_exit_codes=(0,), config_path=None, environment=None):
        """Return the command's JSON output, or None if it printed none."""
        arguments = [str(argument) for argument in arguments]
        if arguments[0] == "sim":
            options = ["--directory", self.cluster_directory]
        else:
            options = ["--config", config_path or self.cluster_directory / "client.yaml"]
        command = [sys.executable, "-m", "runctl", *arguments, *options, "--json"]
        entry = {"arguments": arguments, "start_time": time.monotonic()}
        result = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S, env=environment)
        output = json.loads(result.stdout or "null")
        entry.update(end_time=time.monotonic(), exit_code=result.returncode, output=output, stderr=result.stderr)
        self.commands.append(entry)
        if result.returncode not in allowed_exit_codes:
            raise ScenarioError(f"`{' '.join(arguments)}` has exit_code={result.returncode}: {result.stderr}")
        return output

    def write_rotated_configs(self):
        """Return one client configuration per API server, which lists that server first."""
        config = yaml.safe_load((self.cluster_directory / "client.yaml").read_text())
        endpoints = config["endpoints"]
        paths = [self.cluster_directory / f"client-{index}.yaml" for index in range(len(endpoints))]
        for index, path in enumerate(paths):
            path.touch(mode=0o600)
            path.write_text(yaml.safe_dump(config | {"endpoints": endpoints[index:] + endpoints[:index]}))
        return paths


class HttpClient:
    """One client's connections. Use it from one thread."""

    def __init__(self, recorder, endpoint_index=0):
        config = yaml.safe_load((recorder.cluster_directory / "client.yaml").read_text())
        self._recorder = recorder
        self._endpoints = itertools.islice(itertools.cycle(config["endpoints"]), endpoint_index, None)
        self._endpoint = next(self._endpoints)
        self._session = httpx.Client(
            verify=ssl.create_default_context(cadata=config["ca_certificate"]),
            headers={"Authorization": f"Bearer {config['token']}"},
            timeout=REQUEST_TIMEOUT_S,
            trust_env=False,
        )

    def close(self):
        self._session.close()

    def switch_endpoint(self):
        self._endpoint = next(self._endpoints)

    def get_json(self, path, **parameters):
        call = self.call_api("GET", path, parameters)
        if call["status"] != 200:
            raise ScenarioError(f"GET {path} has status={call['status']}: {call['response']}")
        return call["response"]

    def send_run_command(self, action, **body):
        return self.call_api("POST", f"/runs/{action}", {"wait": False}, {"request_id": uuid.uuid4().hex, **body})

    def call_api(self, method, path, parameters=None, body=None, decode_body=json.loads):
        """Repeat the request on successive endpoints until its outcome is known, and record it as one call."""
        call = {"path": path, "parameters": parameters, "body": body, "start_time": time.monotonic(), "failures": []}
        while time.monotonic() < call["start_time"] + RETRY_TIMEOUT_S:
            try:
                response = self._session.request(method, f"{self._endpoint}/api/v1{path}", params=parameters, json=body)
            except httpx.TransportError as error:
                call["failures"].append(type(error).__name__)
            else:
                if response.status_code < 500 or response.status_code == 502:
                    call.update(end_time=time.monotonic(), status=response.status_code)
                    call["response"] = decode_body(response.content) if response.is_success else response.json()
                    self._recorder.calls.append(call)
                    return call
                call["failures"].append(f"{response.status_code} {response.text}")
            self.switch_endpoint()
            time.sleep(0.1)
        raise ScenarioError(f"{method} {path} has no outcome after {RETRY_TIMEOUT_S} s: {call['failures'][-3:]}")
