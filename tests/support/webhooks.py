"""A webhook on the event loop of an `ApiHarness`."""

import contextlib
from dataclasses import dataclass, field

from aiohttp import web


@dataclass
class Receiver:
    url: str = ""
    status: int = 200
    request_count: int = 0
    # Of the accepted requests.
    bodies: list = field(default_factory=list)
    headers: dict = field(default_factory=dict)

    @property
    def accepted(self):
        return [(body["key"], body["state"]) for body in self.bodies]

    def list_dump_events(self):
        return [body["dump"]["event"] for body in self.bodies if "dump" in body]

    async def handle_request(self, request):
        body = await request.json()
        self.request_count += 1
        if self.status == 200:
            self.headers = dict(request.headers)
            self.bodies.append(body)
        return web.Response(status=self.status)


@contextlib.contextmanager
def start_receiver(api):
    receiver = Receiver()

    async def start_runner():
        runner = web.ServerRunner(web.Server(receiver.handle_request))
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        return runner

    runner = api.run_coroutine(start_runner())
    receiver.url = f"http://127.0.0.1:{runner.addresses[0][1]}/secret"
    yield receiver
    api.run_coroutine(runner.cleanup())
