"""A long-lived client, such as a follower, does not accumulate the responses that it has received."""

import gc
import weakref

import httpx

from tests.support.waiting import wait_until


def test_response_is_freed_without_a_garbage_collection(api, monkeypatch):
    references, send_request = [], httpx.Client.send

    def send_and_record(*arguments, **options):
        response = send_request(*arguments, **options)
        if response.url.path.endswith("/config"):
            references.append(weakref.ref(response))
        return response

    monkeypatch.setattr(httpx.Client, "send", send_and_record)
    gc.disable()
    try:
        api.client.get_config()
        # The thread that sent the request refers to the response until it exits.
        wait_until(lambda: references[-1]() is None, timeout_s=10)
    finally:
        gc.enable()
