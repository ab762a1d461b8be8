openapi: 3.1.0
info:
  title: Claims system API required by Kiln
  version: 1.0.0
  description: |
    The four operations that the Kinross agent calls. `kiln claims-server` implements them.

    Kiln sends a request again, with the same `Idempotency-Key` and the same bytes, until it knows
    the outcome. The claims system must store each key's result in the same transaction as its
    effect, keep it for at least 24 hours, and return it for every repetition. A payout's key is
    its `offer_id`. After a key expires, `Claim.payment` must show that the offer is paid.

    Reads use POST so that policy numbers stay out of access logs.
servers:
  - url: http://127.0.0.1:7800
security:
  - bearer: []
paths:
  /v1/policies/lookup:
    post:
      operationId: look_up_policy
      summary: Check that a policy exists and that the caller may claim on it.
      parameters: &parameters
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/CallId"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/PolicyQuery" } } }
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
      summary: Open a claim, or return the one that this caller already has on the policy.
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
          description: The payment is durable.
          content: { application/json: { schema: { $ref: "#/components/schemas/Payment" } } }
        "400": { $ref: "#/components/responses/Rejected" }
        "404": { $ref: "#/components/responses/Rejected" }
        "409": { $ref: "#/components/responses/Running" }
        "422": { $ref: "#/components/responses/KeyConflict" }
        default: { $ref: "#/components/responses/Retryable" }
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
    Running:
      description: A request with this key is still running. Kiln polls for its result.
      content: *error
    KeyConflict:
      description: The key was used with another body. Kiln parks the action, as it does for 413.
      content: *error
    Retryable:
      description: Any other response, such as 401, 429 or 503, or a body that is not JSON. Kiln retries.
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
      if: { properties: { status: { const: verified } } }
      then: { $ref: "#/components/schemas/Cover" }
    Cover:
      type: object
      required: [cover_limit, excess]
      properties:
        cover_limit: { $ref: "#/components/schemas/Pounds" }
        excess: { $ref: "#/components/schemas/Pounds" }
    NewClaim:
      allOf: [{ $ref: "#/components/schemas/PolicyQuery" }]
      required: [description]
      properties:
        description: { type: string, maxLength: 2000 }
    Claim:
      type: object
      required: [claim_id, policy_number, cover, offer]
      properties:
        claim_id: { type: string }
        policy_number: { type: string }
        cover: { $ref: "#/components/schemas/Cover" }
        offer: { $ref: "#/components/schemas/Offer" }
        payment: { oneOf: [{ $ref: "#/components/schemas/Payment" }, { type: "null" }] }
    Offer:
      type: object
      description: An offer keeps its id across calls, and an id never changes its amount.
      required: [offer_id, amount]
      properties:
        offer_id: { type: string, pattern: "^[A-Za-z0-9._:-]{1,255}$" }
        amount: { $ref: "#/components/schemas/Pounds" }
    Payment:
      allOf: [{ $ref: "#/components/schemas/Offer" }]
      required: [reference]
      properties:
        reference: { type: integer, minimum: 0 }
    Pounds: { type: integer, minimum: 0 }
    Error:
      type: object
      required: [error]
      properties: { error: { type: string } }
