//! Rewrites Moonshine's published graphs into the same arithmetic in a form that RTen runs faster.
//!
//! The decoder is one `If` node, whose branches decode the first and the later tokens. RTen packs no
//! weights inside a branch, and converts unsigned weights at every use. Both branches also expand the
//! 8-bit output projection to floats.

use anyhow::{Context, Result, bail};
use rten_onnx::onnx::{
    AttributeProto, AttributeType, DataType, GraphProto, ModelProto, NodeProto, TensorProto,
};

const EMBEDDING: &str = "model.decoder.embed_tokens.weight";

fn build_node(op_type: &str, inputs: &[&str], outputs: &[&str]) -> NodeProto {
    let to_strings = |names: &[&str]| names.iter().map(|name| name.to_string()).collect();
    NodeProto {
        op_type: Some(op_type.into()),
        input: to_strings(inputs),
        output: to_strings(outputs),
        ..Default::default()
    }
}

/// Makes the weights and zero points of the integer products signed, by subtracting 128 from each.
fn convert_weights(graph: &mut GraphProto) {
    let products =
        (graph.node.iter()).filter(|node| node.op_type.as_deref() == Some("MatMulInteger"));
    let names = Vec::from_iter(products.flat_map(|node| node.input.iter().skip(1).step_by(2)));
    for tensor in &mut graph.initializer {
        if tensor.data_type == Some(DataType::UINT8)
            && names.iter().any(|name| tensor.name.as_ref() == Some(name))
        {
            tensor.data_type = Some(DataType::INT8);
            tensor.int32_data.iter_mut().for_each(|value| *value -= 128);
            let bytes = tensor.raw_data.iter_mut().flat_map(|bytes| bytes.get_mut());
            bytes.for_each(|byte| *byte ^= 0x80);
        }
    }
    graph.value_info.clear();
}

/// Computes the logits in integers, from a transposed copy of the embedding's weights.
fn quantize_projection(graph: &mut GraphProto) -> Result<()> {
    let projection = graph.node.iter().find(|node| node.output == ["logits"]);
    let states = projection.context("no node computes `logits`")?.input[0].clone();
    let float_prefix = format!("{EMBEDDING}_transposed");
    (graph.node)
        .retain(|node| node.output != ["logits"] && !node.output[0].starts_with(&float_prefix));
    let copy_tensor = |suffix: &str| {
        let name = format!("{EMBEDDING}_merged_0_{suffix}");
        let tensor = (graph.initializer.iter()).find(|tensor| tensor.name.as_ref() == Some(&name));
        anyhow::Ok(TensorProto {
            name: Some(format!("projection_{suffix}")),
            ..tensor
                .with_context(|| format!("the graph has no `{name}`"))?
                .clone()
        })
    };
    let (mut weights, zero_point) = (copy_tensor("quantized")?, copy_tensor("zero_point")?);
    let (&[_, width], Some(bytes)) = (&weights.dims[..], &mut weights.raw_data) else {
        bail!("`{EMBEDDING}` is not a matrix of bytes");
    };
    let (width, bytes) = (width as usize, bytes.get_mut());
    *bytes = (0..width)
        .flat_map(|column| bytes.iter().skip(column).step_by(width).copied())
        .collect();
    weights.dims.reverse();
    graph.initializer.extend([weights, zero_point]);
    let scale = format!("{EMBEDDING}_merged_0_scale");
    let float_type = AttributeProto {
        name: Some("to".into()),
        i: Some(DataType::FLOAT.0.into()),
        r#type: Some(AttributeType::INT),
        ..Default::default()
    };
    graph.node.extend([
        build_node(
            "DynamicQuantizeLinear",
            &[&states],
            &["codes", "code_scale", "code_zero"],
        ),
        build_node(
            "MatMulInteger",
            &[
                "codes",
                "projection_quantized",
                "code_zero",
                "projection_zero_point",
            ],
            &["sums"],
        ),
        NodeProto {
            attribute: vec![float_type],
            ..build_node("Cast", &["sums"], &["float_sums"])
        },
        build_node("Mul", &["code_scale", &scale], &["sum_scale"]),
        build_node("Mul", &["float_sums", "sum_scale"], &["logits"]),
    ]);
    Ok(())
}

pub(super) fn rewrite_encoder(encoder: &[u8]) -> Result<Vec<u8>> {
    let mut model = ModelProto::parse_buf(encoder)?;
    convert_weights(model.graph.as_mut().context("the file has no graph")?);
    Ok(model.write_buf()?)
}

/// Returns the branch `name` of the `merged` decoder as a model of its own.
pub(super) fn extract_branch(merged: &[u8], name: &str) -> Result<Vec<u8>> {
    let mut model = ModelProto::parse_buf(merged)?;
    let outer = model.graph.take().context("the file has no graph")?;
    let mut graph = (outer.node.into_iter().flat_map(|node| node.attribute))
        .find(|attribute| attribute.name.as_deref() == Some(name))
        .and_then(|attribute| attribute.g)
        .with_context(|| format!("the graph has no `{name}`"))?;
    let is_used = |name: &Option<String>| {
        (graph.node.iter().flat_map(|node| &node.input)).any(|input| Some(input) == name.as_ref())
    };
    graph.input = Vec::from_iter(outer.input.into_iter().filter(|input| is_used(&input.name)));
    (graph.initializer).extend(
        outer
            .initializer
            .into_iter()
            .filter(|tensor| is_used(&tensor.name)),
    );
    quantize_projection(&mut graph)?;
    convert_weights(&mut graph);
    model.graph = Some(graph);
    Ok(model.write_buf()?)
}
