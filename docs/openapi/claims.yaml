openapi: 3.1.0
info:
  title: Claims system API required by Kiln
  version: 1.4.0
  description: |
    The operations that the Kinross agent calls. `kiln claims-server` implements them, and
    `kiln claims-conformance` tests another implementation.

    Kiln sends a request again, with the same `Idempotency-Key` and the same bytes, until it knows
    the outcome. The claims system must:

    - Reserve the key before it starts work. Two requests with one key can be in flight at once,
      and the second must get 409 or wait for the first one's result.
    - Store the result in the same transaction as the effect, keep it for at least 24 hours, and
      return it for every repetition. After a key expires, `Claim.payment` must show the payment.
    - Answer within 30 s, or finish the work although Kiln has disconnected.
    - Reject the payout of an offer that a later one has superseded.

    Reads use POST so that policy numbers stay out of access logs.
servers:
  - url: http://127.0.0.1:7800
security:
  - bearer: []
paths:
  /v1/policies/lookup:
    post:
      operationId: look_up_policy
      summary: Check that a policy exists and that the caller may claim on it, and list the claims that the caller is verified for.
      parameters: &parameters
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/CallId"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf: [{ $ref: "#/components/schemas/PolicyQuery" }]
              properties:
                security_code:
                  type: string
                  pattern: "^[0-9]{6}$"
                  description: >-
                    A second factor that only the policyholder knows. Kiln sends at most two in a call;
                    limit wrong ones across calls yourself.
      responses:
        "200":
          description: The policy's status. An unknown policy is a result, not an error.
          content: { application/json: { schema: { $ref: "#/components/schemas/Policy" } } }
        "400": { $ref: "#/components/responses/Rejected" }
        "409": { $ref: "#/components/responses/Running" }
        "422": { $ref: "#/components/responses/KeyConflict" }
        default: { $ref: "#/components/responses/Retryable" }
  /v1/claims:
    post:
      operationId: open_claim
      summary: Return this caller's oldest claim on the policy that is not in `distinct_from`, or else open one.
      parameters: *parameters
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/NewClaim" } } }
      responses: &claim_responses
        "200":
          description: The claim.
          content: { application/json: { schema: { $ref: "#/components/schemas/Claim" } } }
        "400": { $ref: "#/components/responses/Rejected" }
        "404": { $ref: "#/components/responses/Rejected" }
        "409": { $ref: "#/components/responses/Running" }
        "422": { $ref: "#/components/responses/KeyConflict" }
        default: { $ref: "#/components/responses/Retryable" }
  /v1/claims/lookup:
    post:
      operationId: look_up_claim
      summary: Read a claim's cover, offer and payment.
      parameters: *parameters
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [claim_id]
              properties: { claim_id: { type: string } }
      responses: *claim_responses
  /v1/payouts:
    post:
      operationId: pay_offer
      summary: Pay an offer.
      parameters: *parameters
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Offer" } } }
      responses:
        "200":
          description: The payment is durable. Kiln parks the action if the body does not match the request.
          content: { application/json: { schema: { $ref: "#/components/schemas/Payment" } } }
        "400": { $ref: "#/components/responses/PayoutRejected" }
        "404": { $ref: "#/components/responses/PayoutRejected" }
        "409": { $ref: "#/components/responses/Running" }
        "422": { $ref: "#/components/responses/KeyConflict" }
        default: { $ref: "#/components/responses/Retryable" }
  /v1/notes:
    post:
      operationId: add_note
      summary: Store something that the caller said, for the claim's handler. If the policy is unverified or unconfirmed, the text says so.
      parameters: *parameters
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Note" } } }
      responses: &stored_responses
        "200":
          description: The request is durable.
          content: { application/json: { schema: { type: object } } }
        "409": { $ref: "#/components/responses/Running" }
        "422": { $ref: "#/components/responses/KeyConflict" }
        default: { $ref: "#/components/responses/Retryable" }
  /v1/notifications:
    post:
      operationId: notify_caller
      summary: Tell the claimant, by text message for example, that the call ended before this offer was paid. The payout is parked for an operator, or you rejected it and must follow it up.
      parameters: *parameters
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Offer" } } }
      responses: *stored_responses
  /v1/reports:
    post:
      operationId: file_report
      summary: Give a handler a loss that the caller reported while your system did not answer, or whose confirmation the call's end interrupted. Accept any policy number, and open no claim.
      description: It can arrive hours after the call. The call's notes have the same Kiln-Call-Id. The loss may have a claim by then.
      parameters: *parameters
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Report" } } }
      responses: *stored_responses
  /v1/fields:
    post:
      operationId: set_fields
      summary: Store the caller's answers to your own questions. Each replaces an earlier value of its field. Only a cluster with questions sends it.
      description: It can arrive hours after the call. Without `claim_id`, the fields are about the report with the same Kiln-Call-Id.
      parameters: *parameters
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/FieldUpdate" } } }
      responses: *stored_responses
components:
  securitySchemes:
    bearer: { type: http, scheme: bearer }
  parameters:
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      required: true
      description: In double quotes. The offer id for a payout, otherwise `CALL-TURN-STEP-INDEX`.
      schema: { type: string }
    CallId:
      name: Kiln-Call-Id
      in: header
      description: The call behind the request. It may differ between repetitions of a payout.
      schema: { type: string, pattern: "^[0-9a-f]{32}$" }
  responses:
    Rejected:
      description: No request with this key had or will have an effect. Kiln does not retry.
      content: &error { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    PayoutRejected:
      description: >-
        The offer has not been paid and will not be. An error without the request's `offer_id` may
        come from a proxy, so Kiln treats its outcome as unknown.
      content:
        application/json:
          schema:
            allOf: [{ $ref: "#/components/schemas/Error" }]
            required: [offer_id]
            properties: { offer_id: { type: string } }
    Running:
      description: A request with this key is still running. Kiln polls for its result.
      content: *error
    KeyConflict:
      description: The key was used with another body. Kiln parks the action.
      content: *error
    Retryable:
      description: >-
        Kiln retries 202, 401, 403, 408, 429, 5xx, a 404 without an `error` and a success that is
        not JSON, and honours `Retry-After`. It parks a write that gets a permanent error.
  schemas:
    PolicyQuery:
      type: object
      required: [policy_number, caller_number]
      properties:
        policy_number: { type: string, pattern: "^[0-9]{10}$" }
        caller_number: { type: string, description: The number that the carrier presented. }
    Policy:
      type: object
      required: [policy_number, status]
      properties:
        policy_number: { type: string }
        status: { enum: [verified, not_holder, unknown] }
        claims:
          type: array
          items: { $ref: "#/components/schemas/Claim" }
          description: >-
            The claims that the caller is verified for, newest first, of which Kiln uses eight: those that
            `caller_number` opened, or all with an accepted `security_code`. A withheld number verifies
            nobody. Kiln may read any of them out, and pay or cancel its offer. Without this list, a caller
            who redials reaches her claim only by describing and confirming the loss again.
        is_code_accepted: { type: boolean, default: false, description: The request had the policy's `security_code`. }
      if: { properties: { status: { const: verified } } }
      then: { $ref: "#/components/schemas/Cover" }
    Cover:
      type: object
      required: [cover_limit, excess]
      properties:
        cover_limit: { $ref: "#/components/schemas/Amount" }
        excess: { $ref: "#/components/schemas/Amount" }
    NewClaim:
      allOf: [{ $ref: "#/components/schemas/PolicyQuery" }]
      required: [description]
      properties:
        description: { type: string, maxLength: 2000 }
        distinct_from:
          type: array
          items: { type: string }
          description: The ids of claims from which the caller has said that this loss differs.
    Report:
      allOf: [{ $ref: "#/components/schemas/PolicyQuery" }]
      required: [description]
      properties:
        description: { type: string, maxLength: 2000 }
    FieldUpdate:
      allOf: [{ $ref: "#/components/schemas/PolicyQuery" }]
      required: [fields]
      properties:
        claim_id: { type: string }
        fields:
          type: object
          description: By the question's `field`. A date is YYYY-MM-DD, an amount is in the claim's currency, and null is no answer.
          additionalProperties: { type: [boolean, number, string, "null"] }
    Note:
      allOf: [{ $ref: "#/components/schemas/PolicyQuery" }]
      required: [kind, text]
      properties:
        claim_id: { type: string }
        kind: { enum: [detail, contact_number, dispute, bank_details, third_party, request] }
        text: { type: string, maxLength: 2000 }
    Claim:
      type: object
      required: [claim_id, policy_number, cover]
      properties:
        claim_id: { type: string }
        claim_number: { type: string, maxLength: 255, description: The agent spells it for a caller who asks. It defaults to `claim_id`. }
        policy_number: { type: string }
        status: { enum: [accepted, under_review, declined], description: "If absent: accepted with an offer above 0 or a payment, otherwise under review." }
        description: { type: string, description: "From the request that opened the claim. The agent reads it to a caller who redials." }
        is_existing: { type: boolean, default: false, description: An earlier request opened this claim. }
        currency: { enum: [GBP, EUR, USD], default: GBP }
        cover: { $ref: "#/components/schemas/Cover" }
        account_last_digits:
          type: string
          pattern: "^[0-9]{2,4}$"
          description: Of the account into which an offer is paid. If absent, the caller confirms "the account that we hold".
        offer: { oneOf: [{ $ref: "#/components/schemas/Offer" }, { type: "null" }] }
        payment: { oneOf: [{ $ref: "#/components/schemas/Payment" }, { type: "null" }] }
    Offer:
      type: object
      description: An offer keeps its id across calls, and an id never changes its amount.
      required: [offer_id, amount]
      properties:
        offer_id: { type: string, pattern: "^[A-Za-z0-9._:-]{1,255}$" }
        amount: { $ref: "#/components/schemas/Amount" }
    Payment:
      allOf: [{ $ref: "#/components/schemas/Offer" }]
      required: [reference]
      properties:
        reference: { type: integer, minimum: 0 }
        status: { enum: [paid, pending], default: paid, description: Kiln repeats the request while it is pending. }
    Amount: { type: integer, minimum: 0, description: Whole units of the claim's currency. }
    Error:
      type: object
      required: [error]
      properties: { error: { type: string } }
