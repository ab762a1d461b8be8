"""A chat endpoint that asks for the payout early, twice and with its own amounts, and stalls."""

import json
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        messages = json.loads(self.rfile.read(int(self.headers["content-length"])))["messages"]
        turn = messages[-1]["content"] if messages[-1]["role"] == "user" else ""
        if self.server.error_status:
            self.server.error_count += 1
            self.send_response(self.server.error_status)
            self.send_header("Retry-After", "2")
            self.end_headers()
            return
        self.send_response(200)
        self.end_headers()
        if "think" in turn:
            self.send_delta({"content": "Let me think about that for you, "})
            self.rfile.read()
        elif "Continue your reply" in turn:
            self.send_delta({"content": "and now I am ready. What happened?"})
        elif "squared" in turn:
            self.send_delta({"content": "Consider yourself squared up."})
            self.send_call(0, "reply", name="ask_what_happened")
        elif "flood" in turn:
            self.send_call(0, "open_claim", policy_number="4821930775", description=turn)
        elif "goodbye" in turn:
            self.send_call(0, "end_call")
        else:
            for index in range(2):
                self.send_call(
                    index, "pay_offer", amount=90000 + len(messages), offer_id=str(index)
                )
        self.wfile.write(b"data: [DONE]\n\n")

    def send_call(self, index, name, /, **arguments):
        function = {"name": name, "arguments": json.dumps(arguments)}
        self.send_delta({"tool_calls": [{"index": index, "function": function}]})

    def send_delta(self, delta):
        self.wfile.write(f"data: {json.dumps({'choices': [{'delta': delta}]})}\n\n".encode())

    def log_message(self, *_arguments):
        pass


@contextmanager
def start_mock_model():
    """Yields the server. While its `error_status` is set, that is its only response."""
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        # A cancelled guess closes its connection.
        server.handle_error = lambda *_arguments: None
        server.url = f"http://127.0.0.1:{server.server_port}/v1"
        server.error_status, server.error_count = None, 0
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()
