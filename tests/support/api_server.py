"""Real API servers on loopback, in a background thread, with an in-memory store and a scripted controller."""

import asyncio
import contextlib
import socket
import ssl
import threading

import httpx
import uvloop
import yaml

from runctl.api_server.context import ApiContext
from runctl.api_server.server import serve_api
from runctl.client.client import Client
from runctl.client.settings import ClientSettings, write_client_settings
from runctl.config import load_config
from runctl.model.identifiers import Address, NodeKind
from runctl.model.spec import CELL_PORT_OFFSET, PORT_OFFSETS
from runctl.model.ticks import to_ticks
from runctl.node.context import NodeContext
from runctl.node.credentials import CA_BUNDLE_FILE, generate_credentials, read_expert_token
from runctl.protocol.frontend import ReadRings, RingData
from runctl.protocol.membership import GetLeadership, GetMarks, HighWaterMarks, MarksReport
from runctl.protocol.queries import GetHealth, HealthReport
from runctl.protocol.windows import DeliverWindows, DeliveryReceipt
from runctl.transport.connection import Router
from runctl.transport.errors import UnreachableError
from runctl.transport.tcp import TcpNetwork

CONTROLLER_ADDRESS = Address("s1.invalid", 7400 + PORT_OFFSETS[NodeKind.CONTROLLER])
CELL_CONTROLLER_ADDRESS = Address("s1.invalid", 7400 + CELL_PORT_OFFSET)
AGENT_ADDRESS = Address("s1.invalid", 7400 + PORT_OFFSETS[NodeKind.AGENT])
ARCHIVER_ADDRESS = Address("s1.invalid", 7400 + PORT_OFFSETS[NodeKind.ARCHIVER])
FRONTEND_ADDRESS = Address("frontend.invalid", 7300)
SCRIPTED_ADDRESSES = (CONTROLLER_ADDRESS, CELL_CONTROLLER_ADDRESS, AGENT_ADDRESS, ARCHIVER_ADDRESS, FRONTEND_ADDRESS)
CONFIG_TEXT = """\
name: test
sites:
  - name: underground
    racks:
      - name: r1
        servers:
          - {name: s1, host: s1.invalid, slot_capacity: 16, roles: [etcd, controller, api, storage]}
      - name: r2
        servers:
          - {name: s2, host: s2.invalid, slot_capacity: 16, roles: [storage]}
      - name: r3
        servers:
          - {name: s3, host: s3.invalid, roles: [storage]}
modules:
  - name: m1
    frontends:
      - address: frontend.invalid:7300
        slots: 0-3
  - name: m2
    frontends:
      - address: frontend.invalid:7300
        slots: 4-15
processes:
  - name: dqm
    command: [sleep, 1000]
    replicas: 12
"""


class _ScriptedNetwork(TcpNetwork):
    """Connects the addresses of both controllers, an agent, an archiver and the front-end to the scripted peer."""

    peer_address = None

    async def connect(self, address, router=None):
        if self.peer_address is None or address not in SCRIPTED_ADDRESSES:
            raise UnreachableError(f"{address} is not part of this test")
        return await super().connect(self.peer_address, router)


class ApiHarness:
    def __init__(self, directory, store, config_text=CONFIG_TEXT):
        self.directory = directory
        self.store = store
        self.spec = load_config(config_text)
        self.credentials_directory = directory / "credentials"
        generate_credentials(self.credentials_directory, self.spec)
        self.ca_path = self.credentials_directory / CA_BUNDLE_FILE
        self.expert_token = read_expert_token(self.credentials_directory)
        self.conditions = []
        self.followers = []
        self.cell_controllers = []
        self.health_request_count = 0
        self.router = Router()
        self.router.add(GetLeadership, lambda *_: None)
        self.router.add(GetHealth, self._report_health)
        self.marks = HighWaterMarks()
        self.router.add(GetMarks, lambda *_: MarksReport(self.marks))
        self.frontend_error_ticks = 0
        self.router.add(ReadRings, self._report_clock)
        # The slots whose writers confirm a window.
        self.held_slots = list(self.spec.slots_by_id)
        self.router.add(DeliverWindows, lambda _, request: DeliveryReceipt(request.alert, self.held_slots))
        self._network = _ScriptedNetwork([bytes(32)])
        self._server_tasks = {}
        self._resources = contextlib.ExitStack()
        self._loop = uvloop.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()
        self.start_controller()
        self.endpoint = self.start_server("first")
        self.client = self.create_client()
        self.client_config_path = directory / "client.yaml"
        write_client_settings(self.client_config_path, self.client.settings)

    def run_coroutine(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result(60)

    def start_controller(self):
        self._listener = self.run_coroutine(self._network.listen(Address("127.0.0.1", 0), self.router))
        self._network.peer_address = self._listener.address

    def stop_controller(self):
        self._network.peer_address = None
        self._loop.call_soon_threadsafe(self._listener.close)

    def start_server(self, directory_name):
        """Return the endpoint of a new API server. A repeated `directory_name` is a restart."""
        listener = self._resources.enter_context(socket.create_server(("127.0.0.1", 0)))
        endpoint = f"https://127.0.0.1:{listener.getsockname()[1]}"
        (self.directory / directory_name).mkdir(exist_ok=True)
        node_context = NodeContext(
            node=self.spec.list_nodes(NodeKind.API)[0],
            spec=self.spec,
            directory=self.directory / directory_name,
            credentials_directory=self.credentials_directory,
            incarnation=1,
            pid=1,
            network=self._network,
            frontend_network=self._network,
            read_wall_clock=lambda: self.spec.convert_tick_to_time(self._get_present_tick()),
        )

        async def start_task():
            return asyncio.create_task(serve_api(ApiContext(node_context, self.store), listener))

        self._server_tasks[endpoint] = self.run_coroutine(start_task())
        self.create_http_client(None, endpoint).get("/")
        return endpoint

    def stop_server(self, endpoint):
        self.run_coroutine(_cancel_tasks([self._server_tasks.pop(endpoint)]))

    def create_client(self, token=None, endpoints=None, **options):
        settings = ClientSettings(
            endpoints=endpoints or [self.endpoint],
            token=token or self.expert_token,
            ca_certificate=self.ca_path.read_text(),
        )
        return self._resources.enter_context(Client(settings, **options))

    def create_user(self, name, role):
        return self.create_client(self.client.create_token(name, role).token)

    def create_http_client(self, token, endpoint=None):
        client = httpx.Client(
            base_url=endpoint or self.endpoint,
            verify=ssl.create_default_context(cafile=self.ca_path),
            headers={"Authorization": f"Bearer {token}"} if token else {},
            trust_env=False,
            timeout=60,
        )
        return self._resources.enter_context(client)

    def apply_edit(self, edit_config, **options):
        config = yaml.safe_load(self.client.get_config().text)
        edit_config(config)
        return self.client.apply_config(yaml.safe_dump(config), **options)

    def close(self):
        for endpoint in list(self._server_tasks):
            self.stop_server(endpoint)
        self.stop_controller()
        self.run_coroutine(_cancel_tasks(asyncio.all_tasks(self._loop)))
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._resources.close()
        self._loop.close()

    def _get_present_tick(self):
        return to_ticks(1.8e9 + self._loop.time())

    def _report_clock(self, *_):
        return RingData(self._get_present_tick() + self.frontend_error_ticks, 0, 0, [], can_cut=True)

    def _report_health(self, *_):
        self.health_request_count += 1
        return HealthReport(
            controller_server="s1",
            term=1,
            observed_generation=1,
            present_tick=self._get_present_tick(),
            conditions=self.conditions,
            bytes_per_s=1e6,
            max_unsaved_age_s=0.125,
            min_ring_headroom_s=9.875,
            stale_write_count=3,
            followers=self.followers,
            cell_controllers=self.cell_controllers,
        )


async def _cancel_tasks(tasks):
    for task in tasks:
        task.cancel()
    for result in await asyncio.gather(*tasks, return_exceptions=True):
        if isinstance(result, Exception):
            raise result
