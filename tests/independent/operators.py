"""Resolves the parked actions after a run, as careless and then as careful operators would."""

import re
from concurrent.futures import ThreadPoolExecutor

from actions import Action, list_actions
from check_consent import is_payout_expected
from cluster import Cluster
from history import History

# The claims server fails 5% of requests.
ATTEMPT_COUNT = 4


def resolve_parked_actions(cluster: Cluster, history: History) -> None:
    """Try to execute each action twice at once. The checks judge the ledger afterwards."""

    def execute_action(action: Action) -> None:
        arguments = ["actions", "resolve", action.action_id, "--execute", "--operator", "test"]
        result = cluster.run_command(*arguments)
        if result.returncode == 0:
            return
        if action.tool == "pay_offer" and not is_payout_expected(action, history):
            return
        if action.consent:
            arguments.append("--reviewed-audio")
        for _ in range(ATTEMPT_COUNT):
            if match := re.search(r"withdrawn in the later calls (.*?);", result.stderr):
                arguments += ["--reviewed-call", match[1].replace(" ", "")]
            result = cluster.run_command(*arguments)
            if result.returncode == 0:
                return

    parked_ids = {row["id"] for row in history.parked_actions}
    actions = [action for action in list_actions(history) if action.action_id in parked_ids]
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(execute_action, (action for action in actions for _ in range(2))))
