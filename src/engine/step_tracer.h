// Measures where the time of each step goes on one node.
#pragma once

#include <memory>

#include "protocol/step.pb.h"

namespace snapknn::engine {

// The measurement of one step. A step without a computation calls only FinishStep, and a failed one may call
// no method.
class StepSpan {
 public:
  virtual ~StepSpan() = default;

  // The step has the state lock, and has read its inputs. `received_bytes` of rows came from other nodes.
  virtual void StartComputation(uint64_t received_bytes) = 0;
  // The step now only sends rows and stores segments.
  virtual void FinishComputation() = 0;
  virtual void FinishStep(const pb::StepReply& reply) = 0;
};

// All methods of both classes are called on the event loop, and must not block.
class StepTracer {
 public:
  virtual ~StepTracer() = default;

  virtual std::unique_ptr<StepSpan> StartStep(const pb::StepRequest& request) = 0;
};

}  // namespace snapknn::engine
