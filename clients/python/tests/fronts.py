"""Stands before live validators, and lets a test answer some of their calls in their place."""

from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from typing import Any

import grpc

from switchyard import Network

Messages = Iterator[bytes]
Hook = Callable[[Messages, grpc.ServicerContext], Messages]
"""It is given the validator's own replies, which are asked for only if it reads them."""
Hooks = dict[str, Hook]


BUSY, BEHIND = 1, 2


def refusing(cause: int) -> Hook:
    def refuse(_: Messages, context: grpc.ServicerContext) -> Messages:
        # This is a `Refusal` with only its first field.
        context.set_trailing_metadata((("switchyard-refusal-bin", bytes([8, cause])),))
        context.abort(grpc.StatusCode.UNKNOWN, "refused")

    return refuse


class Front(grpc.GenericRpcHandler):
    def __init__(self, channel: grpc.Channel, hooks: Hooks) -> None:
        self._channel, self._hooks = channel, hooks

    def service(self, handler_call_details: Any) -> Any:
        path = handler_call_details.method

        def pass_on(requests: Messages, context: grpc.ServicerContext) -> Messages:
            method: Any = self._channel.stream_stream(path)
            call = method(requests)
            context.add_callback(call.cancel)
            try:
                yield from call
            except grpc.RpcError:
                context.set_trailing_metadata(call.trailing_metadata())
                context.abort(call.code(), "refused")

        def serve(requests: Messages, context: grpc.ServicerContext) -> Messages:
            hook = self._hooks.get(path.rpartition("/")[2], lambda replies, _: replies)
            yield from hook(pass_on(requests, context), context)

        return grpc.stream_stream_rpc_method_handler(serve)


@contextmanager
def fronted(network: Network, hooks: Mapping[int, Hooks]) -> Iterator[Network]:
    """`hooks` are by validator and call, and may be changed meanwhile."""
    addresses = list(network.addresses)
    with ExitStack() as cleanup:
        for validator, its_hooks in hooks.items():
            options = [("grpc.enable_http_proxy", 0)]
            channel = cleanup.enter_context(grpc.insecure_channel(addresses[validator], options))
            server = grpc.server(ThreadPoolExecutor(32), [Front(channel, its_hooks)])
            addresses[validator] = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
            server.start()
            cleanup.callback(server.stop, 0)
        yield replace(network, addresses=tuple(addresses))
