//! The commitment and the proof, and their canonical encodings.

use crate::arithmetic::field::{Integer, Scalar, encode_integer};
use crate::error::VerifyError;
use crate::layout::parameters::Parameters;
use crate::layout::segment::{AuxiliaryLayout, SegmentParameters};
use crate::protocol::encoding::{FORMAT_VERSION, Reader, check_length, write_scalars};

/// A compressed ristretto255 point that has not been validated.
pub type PointBytes = [u8; 32];

/// Two coefficients of the quadratic polynomial of a sumcheck round, each plus its pad.
pub type Round = [Scalar; 2];

/// The numerator and denominator of the left and of the right children of a layer at one point.
pub type Children = [Scalar; 4];

/// Returns the BLAKE3 hash that the masked update of `commitment` must have.
pub fn read_masked_update_digest(
    parameters: &Parameters,
    commitment: &[u8],
) -> Result<[u8; 32], VerifyError> {
    check_length("commitment", commitment, parameters.get_commitment_len())?;
    Ok(*commitment
        .last_chunk()
        .expect("a commitment ends with the digest"))
}

#[derive(Clone, Default)]
pub struct Commitment {
    /// `C_r` of all segments.
    pub rows: Vec<PointBytes>,
    /// `enc_j`.
    pub encapsulations: Vec<[u8; 32]>,
    pub masked_update_digest: [u8; 32],
}

impl Commitment {
    pub fn encode(&self) -> Vec<u8> {
        [
            &[FORMAT_VERSION],
            self.rows.as_flattened(),
            self.encapsulations.as_flattened(),
            &self.masked_update_digest,
        ]
        .concat()
    }

    pub fn decode(parameters: &Parameters, bytes: &[u8]) -> Result<Self, VerifyError> {
        let mut reader = Reader::new("commitment", bytes, parameters.get_commitment_len())?;
        Ok(Self {
            rows: reader.read_arrays(parameters.get_end().row).to_vec(),
            encapsulations: reader.read_arrays(parameters.get_subset_count()).to_vec(),
            masked_update_digest: reader.read_array(),
        })
    }
}

/// Checks the length of `proof`, and splits it into the proof of each segment.
pub fn split_proof<'a>(
    parameters: &'a Parameters,
    proof: &'a [u8],
) -> Result<impl Iterator<Item = (&'a SegmentParameters, &'a [u8])>, VerifyError> {
    check_length("proof", proof, parameters.get_proof_len())?;
    let segments = parameters.get_segments().iter();
    Ok(segments.map(|segment| {
        (
            segment,
            &proof[segment.start.proof_byte..segment.end.proof_byte],
        )
    }))
}

/// The messages of the prover for one segment, in the order of their encoding.
#[derive(Clone, Default)]
pub struct Proof {
    pub header: Header,
    pub link: LinkMessage,
    /// The constant and leading coefficients of the row rounds and the column rounds.
    pub rounds: Vec<Round>,
    /// The linear and leading coefficients of the rounds of all layers.
    pub layer_rounds: Vec<Round>,
    /// Per layer, its children plus their pads.
    pub children: Vec<Children>,
    /// `E_f`, `E_x` and `E_o`.
    pub evaluations: [Scalar; 3],
    pub announcement: Announcement,
    pub response: Response,
    /// `z`. It is most of a large proof, so it is never converted to Montgomery form.
    pub opening: Vec<Integer>,
    /// `tag_j`.
    pub tags: Vec<[u8; 32]>,
}

/// Everything that precedes the link challenge.
#[derive(Clone, Default)]
pub struct Header {
    pub nonce: [u8; 32],
    /// `A_r`: the rows of the high digits and of the multiplicities, and last the pad row.
    pub rows: Vec<PointBytes>,
    /// `P`.
    pub auxiliary: PointBytes,
}

#[derive(Clone, Default)]
pub struct LinkMessage {
    /// `z_m`.
    pub update_projections: Vec<Scalar>,
    /// `v_{j,m}`, indexed by subset and then by link test.
    pub mask_projections: Vec<Vec<u32>>,
}

/// The first message of the sigma protocol.
#[derive(Clone, Default)]
pub struct Announcement {
    /// `M`.
    pub auxiliary_mask: PointBytes,
    /// `S`.
    pub opening_mask: PointBytes,
    /// `h1`.
    pub linear_term: Scalar,
    /// `h0`.
    pub constant_term: Scalar,
    /// `t`.
    pub evaluation_mask: Scalar,
}

/// The response of the sigma protocol, apart from the opening.
#[derive(Clone, Default)]
pub struct Response {
    /// `z_a`.
    pub auxiliary: Vec<Scalar>,
    pub auxiliary_blinder: Scalar,
    /// `nu_j`.
    pub opening_blinders: Vec<Scalar>,
}

impl Header {
    pub fn write(&self, output: &mut Vec<u8>) {
        for part in [&self.nonce, self.rows.as_flattened(), &self.auxiliary] {
            output.extend_from_slice(part);
        }
    }

    /// Checks the length of `proof`, and returns its header and a reader for the remainder.
    pub fn decode<'a>(
        parameters: &SegmentParameters,
        proof: &'a [u8],
    ) -> Result<(Self, Reader<'a>), VerifyError> {
        let mut reader = Reader::new("proof", proof, parameters.get_proof_len())?;
        let header = Self {
            nonce: reader.read_array(),
            rows: reader
                .read_arrays(parameters.get_proof_row_count())
                .to_vec(),
            auxiliary: reader.read_array(),
        };
        Ok((header, reader))
    }
}

impl LinkMessage {
    pub fn write(&self, output: &mut Vec<u8>) {
        write_scalars(output, &self.update_projections);
        output.extend(
            self.mask_projections
                .iter()
                .flatten()
                .flat_map(|residue| residue.to_le_bytes()),
        );
    }

    fn read(parameters: &SegmentParameters, reader: &mut Reader) -> Result<Self, VerifyError> {
        let test_count = parameters.modulus.get_link_test_count();
        let update_projections = reader.read_scalars(test_count)?;
        let mask_projections: Vec<Vec<_>> = (0..parameters.get_subset_count())
            .map(|_| {
                reader
                    .read_arrays(test_count)
                    .iter()
                    .copied()
                    .map(u32::from_le_bytes)
                    .collect()
            })
            .collect();
        if mask_projections
            .iter()
            .flatten()
            .any(|&residue| residue >= parameters.modulus.value)
        {
            return Err(VerifyError::NonCanonicalResidue);
        }
        Ok(Self {
            update_projections,
            mask_projections,
        })
    }
}

impl Announcement {
    pub fn write(&self, output: &mut Vec<u8>) {
        output.extend_from_slice([self.auxiliary_mask, self.opening_mask].as_flattened());
        write_scalars(
            output,
            [
                &self.linear_term,
                &self.constant_term,
                &self.evaluation_mask,
            ],
        );
    }
}

impl Response {
    pub fn write(&self, output: &mut Vec<u8>) {
        write_scalars(
            output,
            self.auxiliary
                .iter()
                .chain([&self.auxiliary_blinder])
                .chain(&self.opening_blinders),
        );
    }
}

impl Proof {
    pub fn encode(&self) -> Vec<u8> {
        let mut output = vec![FORMAT_VERSION];
        self.header.write(&mut output);
        self.link.write(&mut output);
        for scalars in [
            self.rounds.as_flattened(),
            self.layer_rounds.as_flattened(),
            self.children.as_flattened(),
            &self.evaluations,
        ] {
            write_scalars(&mut output, scalars);
        }
        self.announcement.write(&mut output);
        self.response.write(&mut output);
        output.extend(self.opening.iter().flat_map(encode_integer));
        output.extend_from_slice(self.tags.as_flattened());
        output
    }

    pub fn decode(parameters: &SegmentParameters, bytes: &[u8]) -> Result<Self, VerifyError> {
        let (header, mut reader) = Header::decode(parameters, bytes)?;
        Ok(Self {
            header,
            link: LinkMessage::read(parameters, &mut reader)?,
            rounds: reader.read_scalar_arrays(parameters.get_sumcheck_round_count())?,
            layer_rounds: reader.read_scalar_arrays(parameters.get_layer_round_count())?,
            children: reader.read_scalar_arrays(parameters.get_layer_count())?,
            evaluations: reader.read_scalar_arrays(1)?[0],
            announcement: Announcement {
                auxiliary_mask: reader.read_array(),
                opening_mask: reader.read_array(),
                linear_term: reader.read_scalar()?,
                constant_term: reader.read_scalar()?,
                evaluation_mask: reader.read_scalar()?,
            },
            response: Response {
                auxiliary: reader.read_scalars(AuxiliaryLayout::new(parameters).len)?,
                auxiliary_blinder: reader.read_scalar()?,
                opening_blinders: reader.read_scalars(parameters.get_subset_count())?,
            },
            opening: reader.read_integers(parameters.column_count)?,
            tags: reader.read_arrays(parameters.get_subset_count()).to_vec(),
        })
    }
}
